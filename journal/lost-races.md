# Lost races

An order that loses a race signs for the next row with the same coins, and buyers draw their rows from a range that grows with the crowd.

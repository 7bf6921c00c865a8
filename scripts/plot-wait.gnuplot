# Draws the plot in docs/performance.md. From the repository's root: gnuplot scripts/plot-wait.gnuplot

# Each block of rows is one line of the plot, in the order of `names`. Waits are p99, in seconds.
$waits << END
# nodes  mean  full  reorganisation
2000     0.64  1.78  1.95
50000    -     -     2.48
200000   1.10  2.32  -


1000     -     1.73  1.76
2000     0.68  3.22  1.94


20000    -     6.2   7.7


20000    2.6   8.4   13
50000    6.9   33    49


1000     2.66  24.7  50.9
END

array names = ["Modelled", "Measured, one machine (worst run)", "Measured, many saturated machines", \
    "The same, older commit", "Baseline, measured"]
array panels = ["Mean block", "Full block", "6-block reorganisation"]
array targets = [1.5, 3, 3]

set terminal pngcairo size 1100, 420 font "sans,11"
set output "docs/wait.png"
set datafile missing "-"
set style line 1 linecolor "#1f77b4" linewidth 2 pointtype 7 dashtype 2
set style line 2 linecolor "#ff7f0e" linewidth 2 pointtype 5
set style line 3 linecolor "#2ca02c" linewidth 2 pointtype 9 pointsize 1.5
set style line 4 linecolor "#999999" linewidth 2 pointtype 11 pointsize 1.5 dashtype 3
set style line 5 linecolor "black" linewidth 2 pointtype 2
set logscale xy
set xrange [750:270000]
set yrange [0.5:65]
set xtics ("1,000" 1000, "10,000" 10000, "100,000" 100000)
set ytics (0.5, 1, 2, 5, 10, 20, 50)
set xlabel "Nodes"
set ylabel "p99 wait until ready (s)"
set key at screen 0.5, 0.02 center bottom maxrows 2 Left reverse width -2

set multiplot layout 1, 3 margins 0.07, 0.99, 0.28, 0.91 spacing 0.04
do for [panel = 1:|panels|] {
    set title panels[panel]
    if (panel == |panels|) { set key on } else { set key off }
    plot for [line = 1:|names|] $waits index line - 1 using 1:panel + 1 with linespoints linestyle line title names[line], \
        targets[panel] linecolor "#c0392b" title "Target"
    unset ylabel
}
unset multiplot

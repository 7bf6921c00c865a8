import os
import sys
from rig_record import *

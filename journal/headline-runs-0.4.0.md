# The headline runs after release 0.3.0

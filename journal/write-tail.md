# What the slowest writes wait for

## The loops of router connections

A router has one connection to a node for each of its event loops, four on eight processors. The node gave every accepted socket the next of its loops, so any other
login in between could put two of those four on one loop, with half of all writes. `RouterLoopBalancer` now assigns the loop at the login.

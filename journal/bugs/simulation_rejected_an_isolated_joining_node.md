# The simulation rejected the 57P01 of an isolated joining node

`--node-changes` seed 60 reported an unexpected 57P01. Site 2 had committed a change that added three nodes to site 3, and its leader was cut off
before site 3 got the decision. The added nodes ran, but their leader could not make them learners yet. So they were isolated, and closed their connections as documented.

The check allowed 57P01 only after a fault within the client's site, or on a leaving node. It now also allows it on a node that is not yet in its leader's configuration,
if a fault has affected another site or a link to it. The product is unchanged.

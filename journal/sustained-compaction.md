# Compactions in a build that lasts

**Questions for separate machines.** Where does a node's time go once the deferred compactions have returned, and why do writes then queue for seconds?
Does a policy that does not depend on the table's size remove that backlog, and what rate follows? One machine cannot answer them: its five nodes saturate one disk at a third of the load.
The smallest cluster is the headline setting: five nodes and five client machines. A run takes a quarter of an hour, so two variants are compared on two such sets, which swap them.
The final comparison needs three runs of each of three commits, and a ten-minute copy with its control, which is two and a half hours of one set. It runs on four sets at once, and each set runs every commit that it compares.

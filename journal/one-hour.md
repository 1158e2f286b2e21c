# One hour at peak

## Question

Do the p99 and each node's memory stay level for an hour at 60,000/s on 40 million accounts, with one snapshot held across a manager and a data failover, and does anything
fail over without a fault? One machine carries neither 203 nodes at that rate nor their 70 GB.

# Where the time goes

## Questions for 120 separate machines

One machine has no spare CPU for 120 validators, and 24 validators have proved no model of 120 at saturation. So these need the full size:

| Set | Questions |
|---|---|
| 120 four-core machines, 7 for clients | In which phase does a transfer lose its time above the floor, at 4,000/s and at the highest rate? Are the machines busy, late or waiting? What is the highest rate with a p99 under 2 s? Does 125,000/s hold with one dominant firm for three minutes, with a site's outage, and while a quarter of the validators restart? |
| 120 two-core machines with packets of 1,500 bytes, 6 for clients | A crawling site had a p99 of 75 to 84 s with packets of 60,000 bytes, against 2.4 s on one machine. Is that the emulated link's queue, or do 20 validators send more than the links carry? |

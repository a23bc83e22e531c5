# The simulator's read nonces were predictable

**Found by** one of 12,000 fresh seeds, 31011363, at 726d757f: a proof of height 78 answered a read that began after block 79.

**Cause.** The simulator numbered its nonces. A faulty validator's mutated frame turned nonce 0x58 into 0x59, and honest validators answered it 22 ms before the read with that nonce began.
A client's nonce is random, so the product is not affected.

**Fix.** The nonce is a hash of that number. The check is unchanged, and the trace now shows the start of each read.

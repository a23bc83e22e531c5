// The read barrier: the vectors of its proof, and reads from validator processes.
import assert from "node:assert/strict";
import { test } from "node:test";
import { verifyFreshnessProof } from "../src/freshness_proof.js";
import { PendingError, StaleError, VerificationError } from "../src/index.js";
import { createTransfer, startDevnet } from "./devnet.js";
import { decodeHex, readVectors } from "./vectors.js";

interface FreshnessVectors {
  chain_id: string;
  stakes: Record<string, number>;
  proofs: { name: string; nonce: string; height: number; proof: string; valid: boolean }[];
}

const vectors = readVectors<FreshnessVectors>("freshness_proofs.json");
const validators = Object.entries(vectors.stakes).map(([key, stake]) => ({
  consensusKey: decodeHex(key),
  stake: BigInt(stake),
}));

for (const { name, nonce, height, proof, valid } of vectors.proofs) {
  test(`freshness proof: ${name}`, () => {
    const verifyProof = () =>
      verifyFreshnessProof(decodeHex(proof), decodeHex(vectors.chain_id), decodeHex(nonce), BigInt(height), validators);
    if (valid) verifyProof();
    else assert.throws(verifyProof, VerificationError);
  });
}

test("a read sees every receipt, and without a quorum needs a bound", { timeout: 300_000 }, async (context) => {
  const devnet = await startDevnet();
  context.after(() => devnet.stop());
  const payer = devnet.createClient("firm-000", { endpoints: devnet.endpoints.slice(0, 1) });
  const options = { endpoints: devnet.endpoints.slice(1, 2), disableFallback: true };
  const reader = devnet.createClient("firm-001", options);
  let height = 0n;
  for (let transferCount = 0; transferCount < 10; transferCount++) {
    ({ height } = (await payer.submitOperation(createTransfer(1n))).commit.header);
    assert.ok((await reader.getAccount("firm-001/EUR"))!.height >= height);
  }

  await devnet.applyAction("kill", "firm-002");
  await devnet.applyAction("kill", "firm-003");
  await assert.rejects(
    devnet.createClient("firm-001", { ...options, timeoutMs: 1000 }).getAccount("firm-001/EUR"),
    (error) => error instanceof PendingError && error.cause instanceof StaleError,
  );
  for (const bound of [{ minHeight: height }, { maxStalenessMs: 3_600_000 }]) {
    const account = await devnet.createClient("firm-001", options).getAccount("firm-001/EUR", bound);
    assert.ok(account!.height >= height);
  }
});

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { createTransfer, startDevnet, type Devnet } from "./devnet.js";

let devnet: Devnet;
before(async () => (devnet = await startDevnet("--validators", "2", "--participants", "1")));
after(() => devnet.stop());

test("a participant pays with a private memo", async () => {
  const client = devnet.createClient("firm-002");
  const receipt = await client.submitOperation(createTransfer(1n, { debit: "firm-002/EUR", memo: "Rent" }));
  assert.equal(receipt.result.outcome, "settled");
  assert.ok((await client.listMembers()).has("firm-002"));
});

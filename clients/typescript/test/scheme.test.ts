import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { createIdentity, createTransfer, startDevnet, type Devnet } from "./devnet.js";

let devnet: Devnet;
before(async () => (devnet = await startDevnet("--validators", "2", "--participants", "1")));
after(() => devnet.stop());

test("a participant pays with a private memo", async () => {
  const client = devnet.createClient("firm-002");
  const receipt = await client.submitOperation(createTransfer(1n, { debit: "firm-002/EUR", memo: "Rent" }));
  assert.equal(receipt.result.outcome, "settled");
  assert.ok((await client.listMembers()).has("firm-002"));
});

test("a suspension and an agent are proven, and the suspension rejects a payment", async () => {
  const client = devnet.createClient();
  const scheme = client.getSchemeReader();
  assert.deepEqual(await scheme.listSuspensions(), []);
  await devnet.applyChange(
    ["firm-000", "firm-001"].map((firm) => devnet.getKeyFile(firm, "consensus")),
    ..."suspend firm-001 credits Insolvent assign_agent firm-000 PAYRDEFF".split(" "),
    ..."set_agent_account firm-000 PAYRDEFF EUR firm-000/EUR".split(" "),
  );
  const [suspension] = await scheme.listSuspensions();
  assert.deepEqual([suspension?.member, suspension?.scope, suspension?.reason], ["firm-001", "credits", "Insolvent"]);
  assert.equal((await client.submitOperation(createTransfer(1n))).result.reason, "payee_suspended");
  assert.deepEqual(await scheme.listAgents(), [
    { code: "PAYRDEFF", member: "firm-000", accounts: [{ currency: "EUR", account: "firm-000/EUR" }] },
  ]);
  assert.deepEqual(await scheme.listSponsors(), new Map([["firm-002", "firm-000"]]));
  assert.equal((await scheme.listKeyAccounts("firm-000")).size, 0);
});

test("the supply is proven", async () => {
  const scheme = devnet.createClient().getSchemeReader();
  assert.equal(await scheme.getSupply("EUR"), 300_000_000n);
  assert.equal((await scheme.listIssuances("EUR")).size, 0);
});

test("a message reaches the recipient's entries, also while it is suspended, and is no incoming payment", async () => {
  const message = { kind: "message", debit: "firm-000/EUR", credit: "firm-001/JPY", memo: "Recall" } as const;
  const receipt = await devnet.createClient().submitOperation({ ...message, ...createIdentity() });
  assert.equal(receipt.result.outcome, "settled");
  const recipient = devnet.createClient("firm-001");
  const after = String(receipt.commit.header.height - 1n);
  const [entry] = (await recipient.listEntries({ after })).entries;
  assert.deepEqual([entry?.operation.kind, entry?.amount, entry?.details?.memo], ["message", 0n, "Recall"]);
  assert.deepEqual((await recipient.listEntries({ after, incomingOnly: true })).entries, []);
});

// Private details, holds, returns, groups, key roles and entries against four validator processes.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { buildCredential } from "../src/credential.js";
import { Endpoint } from "../src/endpoint.js";
import {
  encodeReceipt,
  findElement,
  FormatError,
  KeyCannotSignError,
  Keyring,
  OtherBranchError,
  PendingError,
  UnpublishedMemoError,
  UnreadableOriginalError,
  type Client,
  type Entry,
  type Group,
  type Hold,
  type Operation,
  type Transfer,
} from "../src/index.js";
import { startValidator } from "./mock_validator.js";
import { createIdentity, createTransfer, startDevnet, type Devnet } from "./devnet.js";

async function submitForResult(client: Client, operation: Operation): Promise<string> {
  const { result } = await client.submitOperation(operation);
  return result.reason || result.outcome;
}

async function waitForEntry(client: Client, id: string, firm?: string): Promise<Entry> {
  for await (const entry of client.streamEntries({ firm })) if (entry.operation.id === id) return entry;
  assert.fail("the stream ended");
}

describe("payments", { timeout: 300_000 }, () => {
  let devnet: Devnet;
  let payer: Client, payee: Client, thirdFirm: Client;
  before(async () => {
    devnet = await startDevnet();
    [payer, payee, thirdFirm] = [
      devnet.createClient("firm-000"),
      devnet.createClient("firm-001"),
      devnet.createClient("firm-002"),
    ];
  });
  after(() => devnet.stop());

  test("memos and details are private by default, and both clients read each other's", async () => {
    const details = { elements: [{ name: "Dbtr", children: [{ name: "Nm", text: "Zoë Lovelace" }] }] };
    const transfer = createTransfer(1250n, { memo: "salary", details });
    const receipt = await payer.submitOperation(transfer);
    assert.doesNotMatch(encodeReceipt(receipt).toString("latin1"), /salary|Lovelace/);
    const entry = await waitForEntry(payee, transfer.id);
    assert.deepEqual(
      [entry.amount, entry.details?.memo, findElement(entry.details, "Dbtr/Nm")?.text],
      [1250n, "salary", "Zoë Lovelace"],
    );
    assert.equal((await waitForEntry(thirdFirm, transfer.id, "firm-001")).details, undefined);
    assert.equal((await devnet.runClientCommand("firm-001", "status", transfer.id, "--of", "firm-000")).memo, "salary");

    const { id } = await devnet.runClientCommand(
      "firm-000",
      "transfer",
      "firm-000/EUR",
      "firm-001/EUR",
      "1",
      "EUR",
      "--memo",
      "from Go",
    );
    assert.deepEqual((await waitForEntry(payee, id)).details, { memo: "from Go" });
  });

  test("both clients sign the same bytes, so a retry through the other is no conflict", async () => {
    const transfer = createTransfer(100n, { memo: "rent" });
    await payer.submitOperation(transfer);
    const lookupFlags = [
      "--id",
      transfer.id,
      "--created-at",
      new Date(Number(transfer.createdAtMs)).toISOString(),
      "--memo",
      "rent",
    ];
    const repeat = await devnet.runClientCommand(
      "firm-000",
      "transfer",
      "firm-000/EUR",
      "firm-001/EUR",
      "1",
      "EUR",
      ...lookupFlags,
    );
    assert.deepEqual([repeat.outcome, repeat.repeat], ["settled", true]);
  });

  test("a memo is public only on request", async () => {
    const { operation } = await devnet
      .createClient("firm-000", { publicMemos: true })
      .submitOperation(createTransfer(1n, { memo: "notice" }));
    assert.deepEqual(thirdFirm.decryptDetails("firm-000", operation), { memo: "notice" });
    const withParties = createTransfer(1n, { details: { elements: [{ name: "Dbtr", text: "Ada" }] } });
    await assert.rejects(
      devnet.createClient("firm-000", { publicMemos: true }).submitOperation(withParties),
      /always private/,
    );
  });

  test("a hold reserves funds and ends once, and returns never exceed it", async () => {
    const credit = "firm-001/screened";
    await payee.submitBatch([
      { kind: "open_account", ...createIdentity(), credit, currency: "EUR" },
      { kind: "require_holds", ...createIdentity(), credit },
    ]);
    assert.equal(await submitForResult(payer, createTransfer(500n, { credit })), "hold_required");
    const createHold = (): Hold => ({
      ...createTransfer(500n, { credit, memo: "invoice 17" }),
      kind: "hold",
      expiresAtMs: BigInt(Date.now() + 3_600_000),
    });
    const holds = [createHold(), createHold()];
    await payer.submitBatch(holds);
    assert.equal((await payer.getAccount("firm-000/EUR"))!.held, 1000n);
    const [accepted, rejected] = [await waitForEntry(payee, holds[0]!.id), await waitForEntry(payee, holds[1]!.id)];
    assert.deepEqual([accepted.amount, accepted.heldAmount, accepted.details], [0n, 500n, { memo: "invoice 17" }]);

    const original = accepted.operation as Hold;
    const accept = { kind: "accept", ...createIdentity(), original } as const;
    const reject = { kind: "reject", ...createIdentity(), original: rejected.operation as Hold, memo: "AC04" } as const;
    assert.deepEqual(
      [await submitForResult(payee, accept), await submitForResult(payee, reject)],
      ["settled", "settled"],
    );
    assert.equal(await submitForResult(payee, { kind: "reject", ...createIdentity(), original }), "hold_accepted");
    const [acceptEntry, rejectEntry] = [await waitForEntry(payer, accept.id), await waitForEntry(payer, reject.id)];
    assert.deepEqual([acceptEntry.amount, acceptEntry.details], [-500n, { memo: "invoice 17" }]);
    assert.deepEqual(
      [rejectEntry.amount, rejectEntry.details, rejectEntry.originalDetails],
      [0n, { memo: "AC04" }, { memo: "invoice 17" }],
    );

    const createReturn = () =>
      ({ kind: "return", ...createIdentity(), original, amount: 300n, memo: "overpaid" }) as const;
    const firstReturn = createReturn();
    assert.equal(await submitForResult(payee, firstReturn), "settled");
    assert.equal(await submitForResult(payee, createReturn()), "return_exceeds_original");
    assert.equal((await waitForEntry(payer, firstReturn.id)).amount, 300n);
    const { balance, requiresHolds } = (await payee.getAccount(credit))!;
    assert.deepEqual([balance, requiresHolds, (await payer.getAccount("firm-000/EUR"))!.held], [200n, true, 0n]);
  });

  test("a group across firms and currencies needs each payer's approval, and settles whole", async () => {
    const ownLeg = createTransfer(900n, { memo: "euro leg" });
    const otherLeg = createTransfer(1000n, {
      debit: "firm-001/USD",
      credit: "firm-000/USD",
      currency: "USD",
      memo: "dollar leg",
    });
    const createGroup = (...legs: Transfer[]): Group => ({
      kind: "group",
      ...createIdentity(),
      expiresAtMs: BigInt(Date.now() + 3_600_000),
      legs,
    });
    await assert.rejects(payer.submitOperation(createGroup(ownLeg, otherLeg)), FormatError);
    const group = await payer.encryptDetails(createGroup(ownLeg, await payee.encryptDetails(otherLeg)));
    assert.notEqual(
      await payer.submitOperation(createGroup({ ...ownLeg, id: "unapproved" }, group.legs[1]!)).then(
        ({ result }) => result.outcome,
        () => "refused",
      ),
      "settled",
    );

    assert.equal(await submitForResult(payer, payee.approveOperation(group, "firm-000")), "settled");
    const entry = await waitForEntry(payer, otherLeg.id);
    assert.deepEqual(
      [entry.amount, entry.signer, entry.details, entry.receipt.operation.id],
      [1000n, "firm-001", { memo: "dollar leg" }, group.id],
    );
    assert.equal((await payee.getReceipt(otherLeg.id))?.operation.id, group.id);
    assert.equal(
      await submitForResult(payer, {
        kind: "return",
        ...createIdentity(),
        original: entry.operation as Transfer,
        amount: 1n,
      }),
      "settled",
    );
  });

  test("an answer never publishes the private memo of its original, and takes a public one", async () => {
    const createHold = (): Hold => ({
      ...createTransfer(5n, { memo: "secret" }),
      kind: "hold",
      expiresAtMs: BigInt(Date.now() + 3_600_000),
    });
    const [stored, unsent, published] = [createHold(), createHold(), createHold()];
    await payer.submitOperation(stored);
    for (const client of [payee, devnet.createClient("firm-001", { publicMemos: true })]) {
      for (const original of [stored, unsent]) {
        for (const fields of [{ kind: "accept" }, { kind: "reject" }, { kind: "return", amount: 1n }] as const) {
          const answer = { ...fields, ...createIdentity(), original };
          await assert.rejects(client.submitOperation(answer), UnpublishedMemoError);
          await assert.rejects(client.encryptDetails(answer), UnpublishedMemoError);
        }
      }
    }
    await devnet.createClient("firm-000", { publicMemos: true }).submitOperation(published);
    assert.equal(await submitForResult(payee, { kind: "accept", ...createIdentity(), original: published }), "settled");
  });

  test("memos of similar length have equal size on the chain", async () => {
    const sizes = ["yes", "no".repeat(30)].map(
      async (memo) => (await payer.encryptDetails(createTransfer(1n, { memo }))).encryptedDetails!.length,
    );
    assert.deepEqual(await Promise.all(sizes), [128, 128]);
  });

  test("a leg with an approval joins no group, and a cursor of another branch is refused", async () => {
    const legs = [payer.approveOperation(createTransfer(1n))];
    const group: Group = { kind: "group", ...createIdentity(), expiresAtMs: BigInt(Date.now() + 60_000), legs };
    await assert.rejects(payer.submitOperation(group), /could settle outside the group/);
    const { cursor, blockHash } = (await payee.listEntries()).entries[0]!;
    assert.ok((await payee.listEntries({ after: cursor, afterBlockHash: blockHash })).entries.length > 0);
    await assert.rejects(payee.listEntries({ after: cursor, afterBlockHash: Buffer.alloc(32) }), OtherBranchError);
  });

  test("pages of entries have no gap and no repeat", async () => {
    const all = await payee.listEntries({ limit: 1000 });
    const paged: Entry[] = [];
    for (let after = "0", hasMore = true; hasMore;) {
      const page = await payee.listEntries({ after, limit: 2 });
      paged.push(...page.entries);
      [after, hasMore] = [page.next, page.hasMore];
    }
    assert.ok(paged.length > 8);
    assert.deepEqual(
      paged.map(({ cursor }) => cursor),
      all.entries.map(({ cursor }) => cursor),
    );
    const incoming = await payee.listEntries({ incomingOnly: true });
    assert.deepEqual(new Set(incoming.entries.map(({ side }) => side)), new Set(["credit"]));
  });

  test("one validator cannot hide an entry, or hold the reader back", async (context) => {
    const upstream = new Endpoint(
      new URL(devnet.endpoints[0]!),
      buildCredential("firm-001", devnet.readKey(devnet.getKeyFile("firm-001"))),
    );
    const listCursors = async (client: Client) => {
      const cursors: string[] = [];
      for (let after = "0", hasMore = true; hasMore;) {
        const page = await client.listEntries({ after });
        cursors.push(...page.entries.map(({ cursor }) => cursor));
        [after, hasMore] = [page.next, page.hasMore];
      }
      return cursors;
    };
    const expected = await listCursors(payee);
    let pageCount = 0;
    const falsePages = [
      () => ({ receipts: [] }),
      () => ({ receipts: [], next: `1-${pageCount++}-debit`, has_more: true }),
    ];
    for (const buildFalsePage of falsePages) {
      const faulty = await startValidator(context, async (method, request) => ({
        ...(await upstream
          .callMethod<object>(method, request, new AbortController().signal, () => true)
          .catch(() => ({ code: "unavailable" }))),
        ...(method === "ListEntries" && buildFalsePage()),
      }));
      const client = devnet.createClient("firm-001", {
        endpoints: [faulty.address, ...devnet.endpoints],
        disableFallback: true,
      });
      assert.deepEqual(await listCursors(client), expected);
    }
  });

  test("after a key rotation, a retry is the same payment and old details stay readable", async () => {
    const transfer = createTransfer(7n, { credit: "firm-002/EUR", memo: "before the rotation" });
    const original = await payer.submitOperation(transfer);
    const { path, publicKey, key } = await devnet.generateKey("encryption.key");
    const signingKeys = [devnet.getKeyFile("firm-002"), devnet.getKeyFile("firm-002", "consensus"), path];
    await devnet.applyChange(signingKeys, "--author", "firm-002", "set_encryption_key", "firm-002", publicKey);
    const [newPayer, newPayee] = [
      devnet.createClient("firm-000"),
      devnet.createClient("firm-002", { encryptionKeys: [key] }),
    ];
    assert.deepEqual((await newPayer.submitOperation(transfer)).operation, original.operation);
    const later = await newPayer.submitOperation({ ...transfer, ...createIdentity() });
    for (const { operation } of [original, later])
      assert.equal(newPayee.decryptDetails("firm-000", operation)?.memo, transfer.memo);
    assert.equal(thirdFirm.decryptDetails("firm-000", later.operation), undefined);
  });

  test("a client without the firm's encryption key sends no details", async () => {
    const transfer = createTransfer(7n, { debit: "firm-002/EUR", credit: "firm-001/EUR", memo: "invoice 16" });
    const { path, publicKey, key } = await devnet.generateKey("firm.key");
    const signingKeys = [devnet.getKeyFile("firm-002"), devnet.getKeyFile("firm-002", "consensus"), path];
    await devnet.applyChange(signingKeys, "--author", "firm-002", "set_encryption_key", "firm-002", publicKey);
    const keyless = devnet.createClient("firm-002");
    await assert.rejects(keyless.submitOperation(transfer), new RegExp(`NoEncryptionKeyError.*${publicKey}`));
    assert.equal(await submitForResult(keyless, { ...transfer, ...createIdentity(), memo: undefined }), "settled");
    const { operation } = await devnet.createClient("firm-002", { encryptionKeys: [key] }).submitOperation(transfer);
    const firmKeyring = new Keyring(devnet.createVerifier().chainId, [key]);
    assert.equal(firmKeyring.decryptDetails("firm-002", operation)?.memo, transfer.memo);
  });

  test("a retry whose original's details are unreadable has an unknown outcome", async () => {
    const transfer = createTransfer(7n, { debit: "firm-002/EUR", credit: "firm-001/EUR", memo: "invoice 17" });
    const [oldKey, newKey] = [await devnet.generateKey("old.key"), await devnet.generateKey("new.key")];
    const publishKey = async ({ path, publicKey, key }: typeof oldKey) => {
      const signingKeys = [devnet.getKeyFile("firm-002"), devnet.getKeyFile("firm-002", "consensus"), path];
      await devnet.applyChange(signingKeys, "--author", "firm-002", "set_encryption_key", "firm-002", publicKey);
      return devnet.createClient("firm-002", { encryptionKeys: [key] });
    };
    await (await publishKey(oldKey)).submitOperation(transfer);
    const client = await publishKey(newKey);
    for (const memo of ["invoice 17", "invoice 18", "invoice 180"]) {
      await assert.rejects(
        client.submitOperation({ ...transfer, memo }),
        (error) => error instanceof PendingError && error.cause instanceof UnreadableOriginalError,
      );
    }
    assert.equal((await client.submitOperation({ ...transfer, memo: undefined })).result.outcome, "conflict");
  });

  test("key roles: a read-only key cannot pay, and a limited key needs a second signature", async () => {
    const [auditor, clerk] = [await devnet.generateKey("auditor.key"), await devnet.generateKey("clerk.key")];
    const ownerFile = devnet.getKeyFile("firm-003");
    const paymentKeys = [devnet.readKey(ownerFile).publicKey.toString("hex"), auditor.publicKey, clerk.publicKey];
    const { chainId } = devnet.createVerifier();
    const limits = [{ currency: "EUR", max_amount: "1000", approval_threshold: "100", daily_amount: "5000" }];
    const actions = [
      { action: "set_payment_keys", name: "firm-003", payment_keys: paymentKeys },
      { action: "set_key_role", name: "firm-003", key: auditor.publicKey, role: { read_only: true } },
      { action: "set_key_role", name: "firm-003", key: clerk.publicKey, role: { limits } },
    ];
    const change = {
      version: 1,
      chain_id: chainId.toString("hex"),
      author: "firm-003",
      expires_at: new Date(Date.now() + 3_600_000),
      actions,
    };
    writeFileSync(join(devnet.workDirectory, "roles.json"), JSON.stringify(change));
    await devnet.submitChange(
      [ownerFile, devnet.getKeyFile("firm-003", "consensus"), auditor.path, clerk.path],
      "roles.json",
    );

    const owner = devnet.createClient("firm-003");
    const roles = (await owner.listMembers()).get("firm-003")!.paymentKeys;
    assert.deepEqual(
      roles.map(({ isReadOnly, limits }) => [isReadOnly, limits[0]?.maxAmount, limits[0]?.dailyAmount]),
      [
        [false, undefined, undefined],
        [true, undefined, undefined],
        [false, 1000n, 5000n],
      ],
    );
    const createPayment = (amount: bigint) => createTransfer(amount, { debit: "firm-003/EUR" });
    const [auditorClient, clerkClient] = [auditor, clerk].map(({ key }) =>
      devnet.createClient("firm-003", { key }),
    ) as [Client, Client];
    assert.ok(await auditorClient.getAccount("firm-003/EUR"));
    await assert.rejects(auditorClient.submitOperation(createPayment(1n)), /RefusalError/);
    const small = createPayment(100n);
    await assert.rejects(clerkClient.submitOperation(auditorClient.approveOperation(small)), KeyCannotSignError);
    assert.equal(await submitForResult(clerkClient, small), "settled");
    assert.equal(await submitForResult(clerkClient, createPayment(101n)), "approval_required");
    assert.equal(await submitForResult(clerkClient, owner.approveOperation(createPayment(101n))), "settled");
    assert.equal(await submitForResult(clerkClient, createPayment(1001n)), "key_limit_exceeded");
  });
});

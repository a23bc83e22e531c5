// The stream of entries over links that are distant or slow.
import assert from "node:assert/strict";
import { Readable } from "node:stream";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Endpoint } from "../src/endpoint.js";
import { encodeEnvelope, readEnvelopes } from "../src/framing.js";
import type { Client, ClientOptions, Receipt } from "../src/index.js";
import { createTransfer, startDevnet, type Devnet } from "./devnet.js";
import { Link } from "./link.js";

test("envelopes are read at every size of chunk", async () => {
  const expected = [
    { isEnd: false, text: '{"name":"é"}' },
    { isEnd: false, text: "" },
    { isEnd: true, text: "{}" },
  ];
  const encoded = Buffer.concat(expected.map(({ text, isEnd }) => encodeEnvelope(text, isEnd)));
  for (let chunkBytes = 1; chunkBytes <= encoded.length; chunkBytes++) {
    const length = Math.ceil(encoded.length / chunkBytes);
    const chunks = Array.from({ length }, (_, index) => encoded.subarray(index * chunkBytes, (index + 1) * chunkBytes));
    assert.deepEqual(await Readable.from(readEnvelopes(Readable.from(chunks), () => {})).toArray(), expected);
  }
});

describe("streams", { timeout: 600_000 }, () => {
  let devnet: Devnet;
  before(async () => (devnet = await startDevnet()));
  after(() => devnet.stop());

  async function createReader(link: Link, options: Partial<ClientOptions> = {}): Promise<Client> {
    const endpoints = await Promise.all(devnet.endpoints.map((endpoint) => link.addEndpoint(endpoint)));
    return devnet.createClient("firm-001", { endpoints, disableFallback: true, ...options });
  }

  /** Checks that the stream from the block of the first of receipts yields exactly their credits. */
  async function checkCredits(reader: Client, receipts: readonly Receipt[]): Promise<void> {
    const ids: string[] = [];
    const after = String(receipts[0]!.commit.header.height - 1n);
    for await (const { operation } of reader.streamEntries({ after, incomingOnly: true })) {
      if (ids.push(operation.id) === receipts.length) break;
    }
    assert.deepEqual(
      ids,
      receipts.map(({ operation }) => operation.id),
    );
  }

  test("the number of requests on a distant link does not grow with the number of blocks", async (context) => {
    const payer = devnet.createClient();
    const receipts: Receipt[] = [];
    while (receipts.length < 200) receipts.push(await payer.submitOperation(createTransfer(1n)));
    const reader = await createReader(new Link(context, 200));
    const calls = context.mock.method(Endpoint.prototype, "callMethod").mock;
    await checkCredits(reader, receipts);
    assert.ok(calls.callCount() < receipts.length / 2, `${calls.callCount()} requests`);
  });

  for (const clientCount of [1, 20]) {
    test(`20 streams of ${clientCount} clients of one signer leave subscriptions for their height checks`, async () => {
      const options = { endpoints: devnet.endpoints.slice(0, 1), disableFallback: true };
      const readers = Array.from({ length: clientCount }, () => devnet.createClient("firm-001", options));
      const payer = devnet.createClient();
      const first = await payer.submitOperation(createTransfer(1n));
      const query = { after: String(first.commit.header.height - 1n), incomingOnly: true };
      const streams = Array.from({ length: 20 }, (_, index) => readers[index % clientCount]!.streamEntries(query));
      const readIds = () => Promise.all(streams.map(async (stream) => (await stream.next()).value.operation.id));
      assert.deepEqual(await readIds(), Array(20).fill(first.operation.id));
      for (let roundCount = 0; roundCount < 2; roundCount++) {
        const transfer = createTransfer(1n);
        // The streams wait at the chain's end, where each has read an empty block.
        const [ids] = await Promise.all([readIds(), sleep(3000).then(() => payer.submitOperation(transfer))]);
        assert.deepEqual(ids, Array(20).fill(transfer.id));
      }
      for (const reader of readers) reader.closeConnections();
    });
  }

  test("a block that takes longer than every timeout arrives on a slow link", async (context) => {
    const payer = devnet.createClient("firm-000", { publicMemos: true });
    const transfers = Array.from({ length: 1000 }, () => createTransfer(1n, { memo: "m".repeat(140) }));
    const receipts = await payer.submitBatch(transfers);
    // The block has over 300 kB in JSON, and so takes over 15 s.
    const link = new Link(context, 20, 20_000);
    await checkCredits(await createReader(link, { attemptTimeoutMs: 2000, timeoutMs: 12_000 }), receipts);
  });
});

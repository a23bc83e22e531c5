// Validator processes behind proxies that delay, refuse or change their answers.
import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Connection } from "../src/connection.js";
import { encodeReceipt } from "../src/receipt.js";
import {
  PendingError,
  PrunedError,
  RefusedCopyError,
  type Client,
  type ClientOptions,
  type Receipt,
} from "../src/index.js";
import { createTransfer, startDevnet, type Devnet } from "./devnet.js";
import { startValidator } from "./mock_validator.js";

type Message = Record<string, unknown>;
/** Returns the answer to a request, or undefined to never answer. forward returns that of the validator. */
type Rule = (forward: () => Promise<Message>, request: Record<string, string>) => Promise<Message | undefined>;

const omitEntries: Rule = async (forward) => ({ ...(await forward()), entries: [], receipts: [] });
const refuseAsPruned: Rule = async () => ({ code: "out_of_range", message: "pruned" });

describe("proxies", { timeout: 300_000 }, () => {
  let devnet: Devnet;
  let addresses: string[];
  let credits: Receipt[];
  before(async () => {
    devnet = await startDevnet("--set", "api.require_tls=false");
    addresses = devnet.endpoints.map((endpoint) => endpoint.replace("https", "http"));
    credits = await createClient(addresses).submitBatch([1n, 2n, 3n, 4n, 5n].map((amount) => createTransfer(amount)));
  });
  after(() => devnet.stop());

  function createClient(endpoints: string[], options: Partial<ClientOptions> = {}): Client {
    return devnet.createClient("firm-000", { endpoints, disableFallback: true, ...options });
  }

  /** Returns the address of a proxy for the validator with index, which applies rules by method. */
  async function startProxy(context: TestContext, index: number, rules: Record<string, Rule>): Promise<string> {
    const connection = new Connection(new URL(addresses[index]!), undefined);
    const { address } = await startValidator(context, async (method, request) => {
      const forward = async () =>
        JSON.parse((await connection.sendRequest(method, request, new AbortController().signal, () => {})).text);
      const rule = rules[method] ?? forward;
      return (await rule(forward, request).catch(() => ({ code: "internal" })))!;
    });
    return address;
  }

  async function checkCredits(endpoints: string[]): Promise<void> {
    const client = createClient(endpoints);
    const lastHeight = credits[0]!.commit.header.height;
    const amounts: bigint[] = [];
    for (let next = "0", pageCount = 0; next.includes("-") || BigInt(next) < lastHeight; pageCount++) {
      assert.ok(pageCount < 100, `the cursor is at ${next} after ${pageCount} pages`);
      const page = await client.listEntries({ firm: "firm-001", incomingOnly: true, after: next, limit: 3 });
      amounts.push(...page.entries.map(({ amount }) => amount));
      next = page.next;
    }
    assert.deepEqual(amounts.slice(0, 5), [1n, 2n, 3n, 4n, 5n]);
  }

  test("a cursor that validators refuse is not adopted", async (context) => {
    const next = `0${credits[0]!.commit.header.height}-0-debit`;
    const ListEntries: Rule = async (_, { after }) => (after === next ? { next: "1000000" } : { next, has_more: true });
    await checkCredits([await startProxy(context, 0, { ListEntries }), addresses[1]!]);
  });

  for (const [name, rule] of Object.entries({ silent: async () => undefined, pruned: refuseAsPruned })) {
    test(`a page whose second validator is ${name} comes from whole blocks`, async (context) => {
      await checkCredits([
        await startProxy(context, 0, { ListEntries: omitEntries }),
        await startProxy(context, 1, { ListEntries: rule }),
      ]);
    });
  }

  for (const faultyCount of [1, 2]) {
    test(`${faultyCount} of ${faultyCount} endpoints cannot omit an entry`, async (context) => {
      const indexes = [0, 1].slice(0, faultyCount);
      const rules = { ListEntries: omitEntries };
      await checkCredits(await Promise.all(indexes.map((index) => startProxy(context, index, rules))));
    });
  }

  test("pages that end inside a block read it once", async (context) => {
    let readCount = 0;
    const GetBlock: Rule = (forward, { height }) => {
      if (height === String(credits[0]!.commit.header.height)) readCount++;
      return forward();
    };
    await checkCredits([await startProxy(context, 0, { GetBlock })]);
    assert.equal(readCount, 1);
  });

  test("a block with other results proves no page", async (context) => {
    const GetBlock: Rule = async (forward) => {
      const block = (await forward()).block as Message;
      const results = Buffer.from(String(block.results ?? ""), "base64").map((byte) => (byte === 1 ? 3 : byte));
      return { block: { ...block, results: Buffer.from(results).toString("base64") } };
    };
    await checkCredits([
      await startProxy(context, 0, { ListEntries: omitEntries, GetBlock }),
      await startProxy(context, 1, { ListEntries: refuseAsPruned }),
    ]);
  });

  for (const [name, prunedCount, delayMs] of [
    ["is the fifth endpoint", 4, 0],
    ["takes 600 ms for a block", 3, 600],
  ] as const) {
    test(`pruned blocks come from an archive that ${name}`, async (context) => {
      const refuseHistory: Rule = (forward, request) => (request.height ? refuseAsPruned(forward, request) : forward());
      const pruning = { GetBlock: refuseHistory, GetOperationStatus: refuseAsPruned };
      const endpoints = await Promise.all(
        Array.from({ length: prunedCount }, (_, index) => startProxy(context, (index + 1) % 4, pruning)),
      );
      const GetBlock: Rule = async (forward, { height }) => (await sleep(height ? delayMs : 0), forward());
      await assert.rejects(createClient(endpoints).listEntries(), ({ cause }) => cause instanceof PrunedError);
      endpoints.splice(delayMs ? 0 : prunedCount, 0, await startProxy(context, 0, { GetBlock }));
      const client = createClient(endpoints);
      const { operation, commit } = credits[0]!;
      const query = { firm: "firm-001", after: String(commit.header.height), afterBlockHash: commit.header.hash };
      const { commit: lastCommit } = await createClient(addresses).submitOperation(createTransfer(6n));
      let next = String(lastCommit.header.height > 12n ? lastCommit.header.height - 12n : 0n);
      while (BigInt(next) < lastCommit.header.height) next = (await client.listEntries({ after: next })).next;
      await client.listEntries(query);
      assert.equal((await client.getReceipt(operation.id))?.result.outcome, "settled");
    });
  }

  test("a stream leaves endpoints that are silent or slow", async (context) => {
    const delayBlocks =
      (delayMs: number): Rule =>
      async (forward, { height }) => (await sleep(height ? delayMs : 0, undefined, { ref: false }), forward());
    let isAsked = false;
    const client = createClient([
      await startProxy(context, 0, { GetBlock: delayBlocks(3_600_000) }),
      await startProxy(context, 1, { GetBlock: delayBlocks(1200) }),
      await startProxy(context, 2, { GetBlock: (forward, { height }) => ((isAsked ||= Boolean(height)), forward()) }),
    ]);
    for (let next = "0"; !isAsked;) next = (await client.listEntries({ after: next, waitMs: 1000 })).next;
  });

  test("copies of one receipt do not hold the cursor", async (context) => {
    let index = 0;
    const receipts = Array(3).fill(encodeReceipt(credits[0]!).toString("base64"));
    const ListEntries: Rule = async () => ({ receipts, has_more: true, next: `1-${1000 + index++}-credit` });
    const faulty = await startProxy(context, 0, { ListEntries });
    await checkCredits([faulty, addresses[1]!, addresses[2]!]);
  });

  test("one validator's denial does not override another's pruning", async (context) => {
    const client = createClient([
      await startProxy(context, 0, { GetOperationStatus: async () => ({ state: "STATE_PENDING" }) }),
      await startProxy(context, 1, { GetOperationStatus: refuseAsPruned }),
    ]);
    const error = await client.getReceipt(credits[0]!.operation.id).catch((cause) => cause);
    assert.ok(error instanceof PendingError && error.cause instanceof PrunedError, String(error));
  });

  test("a conflict finds its original after a pruned lookup while a validator does not answer", async (context) => {
    const transfer = createTransfer(1n, { credit: "firm-002/EUR", memo: "invoice 17" });
    await createClient(addresses).submitOperation(transfer);
    const client = createClient([
      await startProxy(context, 0, { GetOperationStatus: refuseAsPruned }),
      await startProxy(context, 1, { GetOperationStatus: async () => undefined }),
    ]);
    assert.equal((await client.submitOperation({ ...transfer, memo: "invoice 18" })).result.outcome, "conflict");
  });

  test("the refusal of an earlier copy is no answer to a new one", async (context) => {
    let refusal: Promise<Message> | undefined;
    const faulty = await startProxy(context, 0, { Submit: (forward) => (refusal ??= forward()) });
    const early = createTransfer(1n, { credit: "firm-002/EUR", createdAtMs: BigInt(Date.now() + 3_600_000) });
    const submitEarly = (timeoutMs: number) =>
      devnet.createClient("firm-000", { endpoints: [faulty], disableFallback: true, timeoutMs }).submitOperation(early);
    await assert.rejects(submitEarly(60_000), ({ cause }) => cause instanceof RefusedCopyError);
    await assert.rejects(submitEarly(5000), ({ cause }) => !(cause instanceof RefusedCopyError));
  });

  for (const secondServer of ["slow validator", "slow validator behind an observer", "observer", "second address"]) {
    test(`a read does not take an old height beside a ${secondServer}`, async (context) => {
      const answers = new Map<string, Promise<Message>>();
      const replay =
        (method: string): Rule =>
        (forward) =>
          answers.get(method) ?? answers.set(method, forward()).get(method)!;
      const rules = { GetBlock: replay("GetBlock"), GetAccount: replay("GetAccount") };
      const firstName = secondServer.endsWith("behind an observer") ? "observer-1" : "firm-000";
      const endpoints = [await startProxy(context, 0, { ...rules, GetNodeStatus: async () => ({ name: firstName }) })];
      await createClient(endpoints).getAccount("firm-000/EUR");
      const { commit } = await createClient(addresses).submitOperation(createTransfer(6n));
      const name = secondServer === "observer" ? "observer-1" : "firm-000";
      const delayMs = secondServer.startsWith("slow validator") ? 2500 : 0;
      if (!delayMs) endpoints.push(await startProxy(context, 0, { ...rules, GetNodeStatus: async () => ({ name }) }));
      const GetBlock: Rule = async (forward) => {
        await sleep(delayMs);
        while (BigInt(((await forward()).block as { height: string }).height) < commit.header.height);
        return forward();
      };
      endpoints.push(await startProxy(context, 1, { GetBlock }));
      const client = createClient(endpoints, { maxBlockAgeMs: 300_000, attemptTimeoutMs: 60_000 });
      assert.ok((await client.getAccount("firm-000/EUR"))!.height >= commit.header.height);
    });
  }

  test("a server that refuses submissions still serves reads", async (context) => {
    let readCount = 0;
    const observer = await startProxy(context, 0, {
      Submit: async () => ({ code: "unavailable", message: "observer" }),
      GetOperationStatus: (forward) => (readCount++, forward()),
    });
    const client = createClient([observer, addresses[1]!]);
    await client.submitOperation(createTransfer(6n));
    await client.getReceipt(credits[0]!.operation.id);
    assert.ok(readCount > 0);
  });

  test("calls that share a batch each wait for their own timeout", async (context) => {
    const endpoint = await startProxy(context, 0, { Submit: async () => undefined });
    const client = createClient([endpoint], { timeoutMs: 1500, acceptsIncompleteHistory: true });
    const durations: Promise<number>[] = [];
    for (let index = 0; index < 100; index++) {
      const startMs = performance.now();
      const call = assert.rejects(client.submitOperation(createTransfer(6n)), PendingError);
      durations.push(call.then(() => performance.now() - startMs));
      await sleep(index < 40 ? 1 : 15);
    }
    assert.ok(Math.min(...(await Promise.all(durations))) >= 1490);
  });

  test("a submission's answer is refused at its first excess result", async (context) => {
    const Submit: Rule = async (forward) => {
      const answer = (await forward()) as { result: { ranges: { results: string }[] } };
      answer.result.ranges[0]!.results = Buffer.of(1, 0, 0, 1, 0, 0, 255).toString("base64");
      return answer;
    };
    const endpoints = [await startProxy(context, 0, { Submit })];
    // On a busy machine, a short timeout can pass before the first answer.
    for (let timeoutMs = 1000; ; timeoutMs *= 2) {
      const error = await createClient(endpoints, { timeoutMs })
        .submitOperation(createTransfer(6n))
        .catch((cause) => cause);
      assert.ok(error instanceof PendingError && timeoutMs < 60_000, String(error));
      if (/more than 1 results/.test(error.message)) break;
    }
  });
});

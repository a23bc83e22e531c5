// The second answer of a read, against mock validators.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { buildCredential } from "../src/credential.js";
import { Endpoint, parseEndpoint } from "../src/endpoint.js";
import { FailoverCall, type Attempt, type FailoverPolicy } from "../src/failover.js";
import { PendingError, PrunedError, SigningKey, type Verifier } from "../src/index.js";
import { Network } from "../src/network.js";
import { startValidator, type Handler } from "./mock_validator.js";

const createKey = (byte: number) => SigningKey.deriveFromSeed(Buffer.alloc(32, byte));
const [currentKey, announcedKey, secondKey, clientKey] = [createKey(1), createKey(2), createKey(3), createKey(4)];
/** No attempt becomes overdue by time, and none ends, so that the order of the answers is that of the endpoints. */
const POLICY = { deadlineMs: Infinity, attemptTimeoutMs: 600_000, hedgeDelayMs: 600_000, needsConfirmation: true };

/** Returns a verifier whose first validator has announcedKey in an epoch that has not started. */
function createRotatingVerifier(): Verifier {
  const createEpoch = (startHeight: bigint, firstKey: SigningKey) => ({
    startHeight,
    validators: [firstKey, secondKey].map(({ publicKey }, index) => ({
      name: `firm-00${index}`,
      consensusKey: publicKey,
    })),
  });
  return {
    getLatestHeight: () => 1n,
    getLatestEpoch: () => createEpoch(5n, announcedKey),
    getEpochAt: () => createEpoch(1n, currentKey),
  } as unknown as Verifier;
}

async function startEndpoint(context: TestContext, handle: Handler, key?: SigningKey): Promise<Endpoint> {
  const { address } = await startValidator(context, handle, key);
  return new Endpoint(parseEndpoint(address), buildCredential("firm-000", clientKey));
}

function createSource(endpoints: Endpoint[]) {
  return { listEndpoints: () => endpoints, reportOutage: () => {}, isSearching: false };
}

/** Returns the labels in the answers to a call that needs two validators. */
async function collectLabels(endpoints: Endpoint[], policy: Partial<FailoverPolicy> = {}): Promise<string[]> {
  const options = { verifier: createRotatingVerifier(), attemptTimeoutMs: 0, maxBlockAgeMs: 0, observerKeys: [] };
  const network = new Network(options, createSource(endpoints));
  const fetchLabel = async (attempt: Attempt) =>
    (await network.callMethod<{ label: string }>(attempt, "GetBlock", {})).label;
  return network.collectAnswers({ ...POLICY, ...policy }, fetchLabel);
}

/** Returns a handler that answers with label. Without name it never states its name. */
function createHandler(label: string, name?: string): Handler {
  return (method) => (method !== "GetNodeStatus" ? { label } : name === undefined ? undefined : { name });
}

for (const [description, otherKey] of Object.entries({ "one key": currentKey, "two keys": announcedKey })) {
  test(`two addresses of one validator with ${description} count as one answer`, async (context) => {
    const labels = await collectLabels([
      await startEndpoint(context, createHandler("first"), currentKey),
      await startEndpoint(context, createHandler("first"), otherKey),
      await startEndpoint(context, createHandler("second"), secondKey),
    ]);
    assert.deepEqual(labels.sort(), ["first", "second"]);
  });
}

test("a plaintext server that withholds its name confirms nothing", async (context) => {
  const labels = await collectLabels([
    await startEndpoint(context, createHandler("first", "firm-000")),
    await startEndpoint(context, createHandler("first")),
    await startEndpoint(context, createHandler("second", "firm-001")),
  ]);
  assert.ok(labels.includes("second"), String(labels));
});

test("a plaintext server with another name on its second connection confirms nothing", async (context) => {
  const names = ["firm-000", "firm-001"];
  const first = await startEndpoint(context, (method) =>
    method === "GetNodeStatus" ? { name: names.pop() } : { label: "first" },
  );
  const second = await startEndpoint(context, createHandler("second", "firm-001"));
  const labels = await collectLabels([first, first.findSpare(() => false)!, second]);
  assert.ok(labels.includes("second"), String(labels));
});

test("a proof needs no second answer", async (context) => {
  const endpoints = [
    await startEndpoint(context, createHandler("proof"), currentKey),
    await startEndpoint(context, () => undefined, secondKey),
  ];
  const policy = { isProof: (label: unknown) => label === "proof", deadlineMs: performance.now() + 120_000 };
  const { mock } = context.mock.getter(endpoints[1]!, "isReachable", () => true);
  assert.deepEqual(await collectLabels(endpoints, policy), ["proof"]);
  assert.equal(mock.callCount(), 0, "the call has waited for the second validator");
});

test("a record does not count as pruned while a reachable validator has not answered", async () => {
  const [pruned, slow] = ["localhost:1", "localhost:2"].map(
    (address) => new Endpoint(parseEndpoint(address), undefined),
  );
  Object.defineProperty(slow, "isReachable", { value: true });
  const policy = { ...POLICY };
  const call = new FailoverCall(createSource([pruned!, slow!]), policy, async ({ endpoint }) => {
    if (endpoint === slow) return new Promise(() => {});
    await Promise.resolve();
    policy.deadlineMs = 0;
    throw new PrunedError("pruned");
  });
  await assert.rejects(
    call.collectAnswers(),
    (error) => error instanceof PendingError && !(error.cause instanceof PrunedError),
  );
});

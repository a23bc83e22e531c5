// The second answer of a read, against mock validators with TLS.
import assert from "node:assert/strict";
import { test } from "node:test";
import { buildCredential } from "../src/credential.js";
import { Endpoint, parseEndpoint } from "../src/endpoint.js";
import { FailoverCall } from "../src/failover.js";
import { SigningKey } from "../src/index.js";
import { startValidator } from "./mock_validator.js";

test("two addresses of one validator count as one answer", async (context) => {
  const [firstKey, secondKey, clientKey] = [1, 2, 3].map((byte) => SigningKey.deriveFromSeed(Buffer.alloc(32, byte)));
  const endpoints: Endpoint[] = [];
  for (const key of [firstKey!, firstKey!, secondKey!]) {
    const { address } = await startValidator(context, () => ({ isFirst: key === firstKey }), key);
    endpoints.push(new Endpoint(parseEndpoint(address), buildCredential("firm-000", clientKey!)));
  }
  const source = { listEndpoints: () => endpoints, reportOutage: () => {}, isSearching: false };
  const policy = { deadlineMs: Infinity, attemptTimeoutMs: 30_000, hedgeDelayMs: 30_000, needsWitness: true };
  const answers = await new FailoverCall(source, policy, ({ endpoint, signal }) =>
    endpoint.callMethod<{ isFirst: boolean }>("GetBlock", {}, signal, () => true),
  ).collectAnswers();
  assert.deepEqual(answers.map(({ isFirst }) => isFirst).sort(), [false, true]);
});

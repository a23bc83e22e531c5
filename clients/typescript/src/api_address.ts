// A firm's signed statement of where its validator serves the client API.
import { once } from "node:events";
import tls from "node:tls";
import { decode, encodeTag, type Reader } from "./codec.js";
import { isLoopbackHost, parseEndpoint } from "./endpoint.js";
import type { Epoch } from "./epoch.js";
import { requireProof } from "./errors.js";
import { verifySignature } from "./keys.js";

/** The DER of the object identifier 1.3.6.1.4.1.32473.1, and the tag of the octet string that follows it. */
const EXTENSION_PREFIX = Buffer.from("06092b0601040181fd590104", "hex");

export type ApiAddress = ReturnType<typeof readApiAddress>;

export function readApiAddress(reader: Reader) {
  const start = reader.offset;
  reader.readVersion("API address");
  const fields = {
    firm: reader.readString(),
    url: reader.readString(),
    issuedAtMs: reader.readInt64(),
    key: reader.readFixed(32),
  };
  return { ...fields, body: reader.sliceFrom(start), signature: reader.readFixed(64) };
}

function splitHostPort(address: string): { host: string; port: number } {
  const separator = address.lastIndexOf(":");
  return { host: address.slice(0, separator), port: Number(address.slice(separator + 1)) };
}

/** Returns the URL of record, or throws unless its firm has signed it with its consensus key in epoch. */
export function verifyApiAddress(record: ApiAddress, chainId: Buffer, epoch: Epoch): URL {
  const validator = epoch.validators.find(
    ({ name, consensusKey }) => name === record.firm && consensusKey.equals(record.key),
  );
  const message = Buffer.concat([encodeTag("api-address"), chainId, record.body]);
  requireProof(
    validator && verifySignature(record.key, message, record.signature),
    "API address is not signed by its firm",
  );
  const peerHost = splitHostPort(validator.peerAddress).host;
  const url = parseEndpoint(record.url.replace(/(?<=:\/\/)(0\.0\.0\.0|\[::\])(?=:)/, peerHost));
  // A remote firm must not direct a client to the client's own machine.
  requireProof(
    !isLoopbackHost(url.hostname) || isLoopbackHost(peerHost),
    "API address is on another machine's loopback",
  );
  return url;
}

/** Returns the unverified records in the TLS certificate of the validator at peerAddress. It sends no client key. */
export async function fetchPeerRecords(peerAddress: string, signal: AbortSignal): Promise<ApiAddress[]> {
  const { host, port } = splitHostPort(peerAddress);
  const socket = tls.connect({
    host: host.replace(/^\[|\]$/g, ""),
    port,
    minVersion: "TLSv1.3",
    rejectUnauthorized: false,
  });
  try {
    await once(
      socket.on("error", () => {}),
      "secureConnect",
      { signal },
    );
    const certificate = socket.getPeerX509Certificate()!.raw;
    const prefixOffset = certificate.indexOf(EXTENSION_PREFIX);
    if (prefixOffset < 0) return [];
    const lengthOffset = prefixOffset + EXTENSION_PREFIX.length;
    const firstByte = certificate[lengthOffset]!;
    const extraBytes = firstByte < 0x80 ? 0 : firstByte - 0x80;
    const length = extraBytes === 0 ? firstByte : certificate.readUIntBE(lengthOffset + 1, extraBytes);
    const content = certificate.subarray(lengthOffset + 1 + extraBytes).subarray(0, length);
    return decode(content, (reader) => reader.readList(readApiAddress));
  } finally {
    socket.destroy();
  }
}

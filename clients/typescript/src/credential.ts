// The self-signed certificate that presents a payment key to a validator's API. node:crypto parses
// X.509 but cannot write it.
import { createPublicKey, X509Certificate } from "node:crypto";
import type { SigningKey } from "./keys.js";

const DER = {
  integer: 0x02,
  bitString: 0x03,
  objectId: 0x06,
  utf8String: 0x0c,
  utcTime: 0x17,
  generalizedTime: 0x18,
  sequence: 0x30,
  set: 0x31,
};
const ED25519_OBJECT_ID = Buffer.of(0x2b, 0x65, 0x70);
const COMMON_NAME_OBJECT_ID = Buffer.of(0x55, 0x04, 0x03);

function encodeElement(tag: number, ...parts: Uint8Array[]): Buffer {
  const content = Buffer.concat(parts);
  const { length } = content;
  const encodedLength = length < 0x80 ? [length] : length < 0x100 ? [0x81, length] : [0x82, length >> 8, length & 0xff];
  return Buffer.concat([Buffer.of(tag, ...encodedLength), content]);
}

export interface Credential {
  cert: string;
  key: string | Buffer;
}

/** Returns the PEM certificate and key for tls.connect. The chain decides how long the key is valid. */
export function buildCredential(signer: string, key: SigningKey): Credential {
  const algorithm = encodeElement(DER.sequence, encodeElement(DER.objectId, ED25519_OBJECT_ID));
  const commonName = encodeElement(
    DER.sequence,
    encodeElement(DER.objectId, COMMON_NAME_OBJECT_ID),
    encodeElement(DER.utf8String, Buffer.from(signer)),
  );
  const name = encodeElement(DER.sequence, encodeElement(DER.set, commonName));
  const validity = encodeElement(
    DER.sequence,
    encodeElement(DER.utcTime, Buffer.from("700101000000Z")),
    encodeElement(DER.generalizedTime, Buffer.from("99991231235959Z")),
  );
  const publicKey = createPublicKey(key.privateKey).export({ type: "spki", format: "der" });
  const body = encodeElement(
    DER.sequence,
    encodeElement(DER.integer, Buffer.of(1)),
    algorithm,
    name,
    validity,
    name,
    publicKey,
  );
  const certificate = encodeElement(
    DER.sequence,
    body,
    algorithm,
    encodeElement(DER.bitString, Buffer.of(0), key.signMessage(body)),
  );
  return {
    cert: new X509Certificate(certificate).toString(),
    key: key.privateKey.export({ type: "pkcs8", format: "pem" }),
  };
}

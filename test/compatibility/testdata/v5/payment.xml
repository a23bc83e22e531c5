<FIToFICstmrCdtTrf><GrpHdr><MsgId>m</MsgId><CreDtTm>2027-01-10T07:55:47Z</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>order-9</EndToEndId><TxId>wages</TxId><UETR>0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b</UETR>
</PmtId><IntrBkSttlmAmt Ccy="EUR">0.25</IntrBkSttlmAmt><Dbtr><Nm>Ada</Nm></Dbtr>
<DbtrAgt><FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>Grace</Nm></Cdtr><RmtInf><Ustrd>Wages</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf>

# Programs read one passphrase differently

**Found by** an independent tester (a model), in two forms.

| Form | Cause | Fix |
|---|---|---|
| A pasted passphrase ended in a no-break space. The commands then refused the typed one, and could not open a key that the TypeScript SDK had encrypted with the same text | Java's `strip` keeps U+00A0, and JavaScript's `trim` removes it | Java removes what `trim` does |
| The commands could not open a key that OpenSSL had encrypted with a passphrase file in CR LF | OpenSSL keeps the CR | Both SDKs also try the passphrase with a CR |

A key that 0.5.0 encrypted with the no-break space still opens with that text.

**Cost.** A wrong passphrase takes one more key derivation.

**Tests.** `KeyReaderTest` and `wallet-passphrase.test.ts`.

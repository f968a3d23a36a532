# Key files with a passphrase

## Problem

The keys of wallets, issuers and operators were plain hexadecimal or PEM, protected only by their file mode. Three readers parsed them: `KeyFiles`, `Wallet` and `TlsIdentity`.

## Format

| Option | Result |
|---|---|
| The JSON of `keys backup` (PBKDF2, AES-GCM) | No other program reads it |
| PKCS #12 | A binary container for several entries, and Node.js cannot extract a key from it |
| PKCS #8 with scrypt | OpenSSL reads it, but the JDK does not. The commands accept it |
| **PKCS #8 with PBKDF2 and AES-256-CBC** | Chosen. OpenSSL, the JDK and Node.js read it, and Bouncy Castle was a dependency already |

CBC has no authentication tag. A wrong passphrase fails the padding or the ASN.1 structure; a damaged block inside the seed gives another key, as a damaged digit of a plain file does.
The 600,000 iterations add about 1.2 s of CPU time to a command that reads an encrypted key (one run, on a busy machine). A plain key loads none of that code.

Node.js writes this format only with 2,048 iterations. The TypeScript SDK therefore derives and encrypts with `node:crypto`, and fills in the DER, whose lengths are all fixed. It reads through `createPrivateKey`.

## One reader

`KeyReader` returns a file's plain text, whatever its form. The root command installs one for each run, so no command has its own option and a new command cannot forget it.
It is an inheritable thread-local, not a `ScopedValue`, because the console reads keys on threads that it starts. The two parallel streams that read keys pass it on by hand.

## Cases beyond reading

- **Commands that write keys.** `certificate replace-ca`, `renew`, `acquirer rotate-key` and `wallet restore` would have replaced an encrypted file by a plain one. Each now takes the passphrase of the file that it replaces or copies.
- **`node add` copied the file's bytes,** which would have given a node a key that it cannot open. It now writes the plain text, and `keys encrypt` refuses a node's directory.
- **Links and leftovers.** Renaming over a symbolic link leaves its plain target, and a crash can leave a plain temporary file. The change resolves the link and deletes such files. It only names other copies, which may be the user's backup.
- **Passphrase files.** `echo secret > file` in `cmd.exe` appends a space, PowerShell writes UTF-16, and accents have two Unicode forms. Encryption uses the trimmed NFC form. Decryption also tries the exact text, because OpenSSL normalizes nothing.
  Backups keep using the exact first line, so that existing ones open.

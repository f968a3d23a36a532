# Merchant commands hung at a silent gateway

**Found by** an independent tester (a model): `merchant report` still ran 200 s after its connection had stopped delivering.

**Cause.** The timeout of the JDK's HTTP client ends with the head of the response. Every merchant command read bodies without one.

**Fix.** Each read has a timeout. After 15 s a JSON request moves to the next gateway. A report may wait 90 s for the ledger, so its download exits with 3 after 120 s.

**Cost.** None. **Test.** `ApiClientTest`. Since 0.5.0 the socket timeout of Apache HttpClient replaces the wrapper; the JDK client also tried only one address of a name.

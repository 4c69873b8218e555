# R20: each of a stranger's connections could hold a megabyte and more

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of R3.

## How it showed
A hostile reading of R3's fix found four ways, and a test showed that the server kept each. A certificate with 9,000 names, a hello with 14,000
protocols and a request with 3,000 empty headers each have under 32 KiB, and by estimate take 250 kB to 1.5 MB once parsed. After its handshake, TLS also
gathered 256 kB of a message that never ended. A listener kept 5,120 such connections.

## Cause
A connection was counted as 100 kB. Its bytes were bounded only during the handshake, and only as they came.

## Fix
- A caller may show one certificate, of 1 KiB. Its hellos have 8 KiB. Headers have 2 KiB at the API and 4 KiB at the pages, and HTTP/1.1 allows 4 KiB more.
- At any time, at most 32 KiB are read from a connection while nothing comes out of TLS.
- Strangers and teams have 2,048 connections (R21), and the pages 512.

3,000 connections with as many headers as are read then took a member to about 800 MiB. What was left was R26.

## Tests
`link.TestNoConnectionIsKeptWhoseGreetingSwellsWhenParsed` and `link.TestNoConnectionIsKeptThatNeverEndsAMessageOfTLS` failed without the fix.
`e2e.TestAStrangersCertificatesAndHeadersCannotExhaustAMembersMemory` and `link.TestLongBodiesAndMessagesPassTheListener` guard it; the first was run only with it.

Tests that changed: `e2e.TestAStrangersIdleConnectionsCannotExhaustAMembersMemory` pads its header to just under the new limit. With its 15 KiB
every connection would have been closed, and the test would have shown nothing.

## Cost
A browser that sends over 8 KiB of cookies gets no page. Speed was not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
A reading of the handshake and of both kinds of request found no further way to make a connection swell, but the 100 kB that one was counted as was still too little:
R26's fix charges each for the most that it can hold. The floods of idle connections and of long headers were run again with that. The changed test is as strict
as before, since its header is the longest that a member now reads, and the test of certificates and headers covers longer ones.

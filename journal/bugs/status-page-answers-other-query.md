# The status page showed the answer to another query, and an outdated verdict

**Found by.** An independent test of the page in a browser.

**Symptom.** A lookup returned the owner in the previously chosen table. A failed lookup, or a link in an open tab, left the previous key's owner under the new key. After a click on an old recovery, its undated timeline stayed through new failures. A hidden tab kept the title "healthy" during an outage.

**Cause.** The refresh of the table menu restored the last submitted table. Each answer was drawn at the end of a chain of calls, so an earlier failure left it unchanged, and nothing tied it to its query. A hidden tab stopped all polls. The tests only loaded the page, and never operated it.

**Fix.** `createQueryRenderer` draws the three parts that depend on the selection. It clears a part when its query changes, and discards late answers. The menu keeps the user's choice. A timeline has its date, and a new recovery replaces the selected one. A hidden tab polls the verdict, and a frozen one has the title "unknown".

**Test.** `StatusPageIT`.

**Cost.** Up to one call a second from each hidden tab. The full test profile needs ChromeDriver.

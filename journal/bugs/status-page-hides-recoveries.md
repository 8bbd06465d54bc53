# The status page hid new recoveries, and contradicted itself

**Found by.** An independent check in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| A new recovery stayed out of sight | The list kept its scroll position | It returns to the top |
| On a phone, the heal time was cut in half | One recovery was higher than the list | The list is higher there |
| The focused row hid under the heading | The heading is sticky | Scrolling leaves room for it |
| A tab that was loaded hidden had no link to another node | It fetched only the verdict | It lists the servers once a minute |
| An active coordinator stood above "no coordinator is active" | The notice kept the error of an earlier poll | It is derived from the displayed verdict |
| The versions of a dead DataNode looked current | They come from the NameNode, which lists it for a minute | They are marked as those of its last registration |
| Times had no zone | The format omitted it | They have the offset |

**Test.** `StatusPageIT` has a case for each.

**Cost.** One `ListServers` call a minute for each hidden tab.

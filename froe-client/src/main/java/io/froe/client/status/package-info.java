/** How the outcomes of calls reach their callers. Depends on no other Froe package. */
package io.froe.client.status;

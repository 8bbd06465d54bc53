/** Executes ReadRows requests as sequences of pages. Depends on dispatch and routing. */
package io.froe.client.scan;

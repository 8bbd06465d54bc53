/** The memory plan of a table server, and the budgets that enforce it. */
package io.froe.runtime.memory;

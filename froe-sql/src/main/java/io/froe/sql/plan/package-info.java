/**
 * Typed expressions and operators, and the planner that divides them between the owners of ranges
 * and the merging server.
 */
package io.froe.sql.plan;
